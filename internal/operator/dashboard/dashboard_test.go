package dashboard

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandlerRefusesForeignHostsOriginsAndMethods(t *testing.T) {
	handler := NewHandler(nil, []string{"evac.example"}) // A request that reaches the cluster panics.
	for _, test := range []struct {
		method, url, site string
		expectedStatus    int
	}{
		{"GET", "http://127.0.0.1:7480/", "cross-site", http.StatusOK},
		{"GET", "http://[::1]:7480/main.js", "same-origin", http.StatusOK},
		{"GET", "http://LOCALHOST/", "", http.StatusOK},
		{"GET", "http://evac.example:443/", "", http.StatusOK},
		{"GET", "http://rebound.example:7480/data/hosts", "same-origin", http.StatusForbidden},
		{"GET", "http://127.0.0.1.rebound.example/", "", http.StatusForbidden},
		{"GET", "http://localhost/data/vms", "cross-site", http.StatusForbidden},
		{"GET", "http://localhost/data/vms", "same-site", http.StatusForbidden},
		{"POST", "http://localhost/data/hosts", "", http.StatusMethodNotAllowed},
		{"GET", "http://localhost/evac.v1.EvacService/DeleteVM", "", http.StatusNotFound},
	} {
		request, response := httptest.NewRequest(test.method, test.url, nil), httptest.NewRecorder()
		request.Header.Set("Sec-Fetch-Site", test.site)
		handler.ServeHTTP(response, request)
		if response.Code != test.expectedStatus || !strings.HasPrefix(response.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%+v: status %d, header %v", test, response.Code, response.Header())
		}
	}
}

func TestViewersShareOneFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetchCount := 0
		d := newDocument(func(context.Context) ([]byte, error) {
			time.Sleep(200 * time.Millisecond)
			if fetchCount++; fetchCount == 2 {
				return nil, errors.New("unavailable")
			}
			return []byte("[]"), nil
		})
		for _, step := range []struct {
			delay                              time.Duration
			expectedStatus, expectedFetchCount int
			expectedAge                        string
		}{{0, 200, 1, "0"}, {1500 * time.Millisecond, 200, 1, "1500"}, {time.Second, 502, 2, ""}, {time.Second, 200, 3, "0"}} {
			time.Sleep(step.delay)
			var viewers sync.WaitGroup
			for range 20 {
				viewers.Go(func() {
					response := httptest.NewRecorder()
					d.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
					if age := response.Header().Get(ageHeader); response.Code != step.expectedStatus || age != step.expectedAge {
						t.Errorf("%+v: status %d, age %q", step, response.Code, age)
					}
				})
			}
			if viewers.Wait(); fetchCount != step.expectedFetchCount {
				t.Fatalf("%+v: %d fetches", step, fetchCount)
			}
		}
	})
}

// The page polls one second after each answer, and marks data that is older than 10 s.
func TestSlowAnswersDoNotBecomeOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDocument(func(context.Context) ([]byte, error) {
			time.Sleep(6 * time.Second)
			return nil, nil
		})
		shown := d.getSnapshot(t.Context())
		for range 10 {
			time.Sleep(time.Second)
			next := d.getSnapshot(t.Context())
			if age := time.Since(shown.fetchTime); age > 10*time.Second {
				t.Fatalf("the page has shown data of age %v", age)
			}
			shown = next
		}
	})
}
