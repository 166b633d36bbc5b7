package webhook_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/operator/webhook"
	"evac/internal/testing/simulation"
)

const (
	secret      = "0123456789abcdef"
	receiverURL = "http://receiver.test/events"
	// statusHang makes the receiver hold each request until the sender cancels it.
	statusHang = 0
)

// receiver is an in-memory http.RoundTripper that verifies signatures.
type receiver struct {
	t                    *testing.T
	status, requestCount atomic.Int64

	mu     sync.Mutex
	events []webhook.Event
}

func (r *receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	r.requestCount.Add(1)
	body, _ := io.ReadAll(request.Body)
	timestamp, signature, _ := strings.Cut(strings.TrimPrefix(request.Header.Get("Evac-Signature"), "t="), ",v1=")
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(timestamp + "." + string(body)))
	var payload webhook.Payload
	err := json.Unmarshal(body, &payload)
	if err != nil || payload.ClusterID == "" || request.URL.String() != receiverURL || signature != hex.EncodeToString(mac.Sum(nil)) || timestamp != fmt.Sprint(time.Now().Unix()) {
		r.t.Errorf("invalid request to %s with header %v and body %s", request.URL, request.Header, body)
	}
	status := int(r.status.Load())
	if status == statusHang {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	if status == http.StatusNoContent {
		r.mu.Lock()
		r.events = append(r.events, payload.Events...)
		r.mu.Unlock()
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/moved"}}, Body: http.NoBody}, nil
}

func (r *receiver) listEvents() []webhook.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}

// waitUntilDelivered compares the received events with the API's history, subject by subject.
func (r *receiver) waitUntilDelivered(c *simulation.Cluster) {
	c.WaitUntil(time.Minute, func() error {
		history, err := c.ListRunningHosts()[0].ListEvents("")
		expected, actual, isSeen := map[string][]string{}, map[string][]string{}, map[string]bool{}
		getSubject := func(vm, host string) string {
			if vm != "" {
				return vm
			}
			return host
		}
		for _, event := range history {
			subject := getSubject(event.Vm, event.Host)
			expected[subject] = append(expected[subject], event.Type)
		}
		for _, event := range r.listEvents() {
			if subject := getSubject(event.VM, event.Host); !isSeen[event.ID] {
				isSeen[event.ID], actual[subject] = true, append(actual[subject], event.Type)
			}
		}
		if err == nil && (len(history) == 0 || fmt.Sprint(actual) != fmt.Sprint(expected)) {
			err = fmt.Errorf("received %v, expected %v", actual, expected)
		}
		return err
	})
}

// runWithReceiver starts a cluster with four VMs, whose receiver answers with status.
func runWithReceiver(t *testing.T, status int64, test func(*testing.T, *simulation.Cluster, *receiver)) {
	t.Parallel()
	r := &receiver{t: t}
	r.status.Store(status)
	simulation.RunCluster(t, simulation.Options{Seed: 1, ConfigureNode: func(_ *simulation.Host, config *agent.NodeConfig) {
		config.Webhook = &webhook.Config{URL: receiverURL, Secret: []byte(secret), Transport: r}
	}}, func(t *testing.T, c *simulation.Cluster) {
		for index := range 4 {
			c.RequireNoError(c.ListHosts()[0].CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("vm-%d", index)}))
		}
		c.WaitUntilConverged()
		test(t, c, r)
	})
}

func restartCluster(c *simulation.Cluster) {
	for _, host := range c.ListHosts() {
		host.Crash()
	}
	for _, host := range c.ListHosts() {
		host.Start()
	}
	c.WaitUntilConverged()
}

func TestCursorSurvivesRestartsAndAdvancesOnlyOnSuccess(t *testing.T) {
	runWithReceiver(t, http.StatusTemporaryRedirect, func(t *testing.T, c *simulation.Cluster, r *receiver) {
		time.Sleep(30 * time.Second)
		// The events of four VMs are in at most four shards.
		if count := r.requestCount.Load(); count < 3 || count > 4*10 {
			t.Errorf("%d requests in 30 s of failures, expected 3 to 40", count)
		}
		r.status.Store(http.StatusInternalServerError)
		restartCluster(c)
		r.status.Store(http.StatusNoContent)
		r.waitUntilDelivered(c)
		time.Sleep(time.Second)
		acknowledged := r.listEvents()
		restartCluster(c)
		r.waitUntilDelivered(c)
		for _, event := range r.listEvents()[len(acknowledged):] {
			if slices.ContainsFunc(acknowledged, func(other webhook.Event) bool { return other.ID == event.ID }) {
				t.Errorf("event %+v was repeated after its cursor had been committed", event)
			}
		}
	})
}

func TestHangingReceiverDelaysNoEvacuation(t *testing.T) {
	runWithReceiver(t, statusHang, func(t *testing.T, c *simulation.Cluster, r *receiver) {
		owner := c.ListGuestHosts("vm-0")[0]
		// The notice is shorter than the timeout of one request.
		c.RequireNoError(owner.Revoke(5 * time.Second))
		time.Sleep(5 * time.Second)
		if hosts := c.ListGuestHosts("vm-0"); len(hosts) != 1 || hosts[0] == owner || c.GetVMStats("vm-0").BootCount != 1 {
			t.Fatalf("vm-0 has %d guests and %d boots, expected one of each on another host", len(hosts), c.GetVMStats("vm-0").BootCount)
		}
		owner.Crash()
		r.status.Store(http.StatusNoContent)
		r.waitUntilDelivered(c)
		if !slices.ContainsFunc(r.listEvents(), func(event webhook.Event) bool {
			demand := event.CapacityNeeded
			return event.Host == owner.Name && demand != nil && demand.Reason == "host_revoked" && demand.Zone == owner.Zone && demand.MemoryBytes >= simulation.DefaultMemoryBytes
		}) {
			t.Errorf("no event asks for the capacity of %s: %+v", owner.Name, r.listEvents())
		}
	})
}

func TestShortagesAskForCapacity(t *testing.T) {
	runWithReceiver(t, http.StatusNoContent, func(t *testing.T, c *simulation.Cluster, r *receiver) {
		if c.ListHosts()[0].CreateVM(&evacv1.VMSpec{Name: "oversized", MemoryBytes: 64 << 20}) == nil {
			t.Fatal("a VM larger than every host was created")
		}
		owner := c.ListGuestHosts("vm-0")[0]
		for _, host := range c.ListHosts() {
			_, err := host.GetNode().API.CordonHost(t.Context(), &evacv1.CordonHostRequest{Name: host.Name, Cordoned: true})
			c.RequireNoError(err)
		}
		c.RequireNoError(owner.Revoke(time.Hour))
		for vm, expected := range map[string]webhook.CapacityNeeded{
			"oversized": {Reason: "create_refused", MemoryBytes: 64 << 20, DiskBytes: simulation.DefaultDiskBytes},
			"vm-0":      {Reason: "vm_unplaced", MemoryBytes: simulation.DefaultMemoryBytes},
		} {
			c.WaitUntil(time.Minute, func() error {
				for _, event := range r.listEvents() {
					if event.VM == vm && event.CapacityNeeded != nil && *event.CapacityNeeded == expected {
						return nil
					}
				}
				return fmt.Errorf("no event of VM %s asks for %+v", vm, expected)
			})
		}
	})
}

func TestLoadConfigValidatesURLAndSecret(t *testing.T) {
	for _, test := range []struct{ url, secret, expectedError string }{
		{receiverURL, secret + "\r\n", ""},
		{receiverURL, "short\n", "has 5 bytes"},
		{"receiver.test/events", secret, "must have the form"},
		{"ftp://receiver.test/", secret, "must have the form"},
		{"http://", secret, "must have the form"},
	} {
		path := filepath.Join(t.TempDir(), "secret")
		if err := os.WriteFile(path, []byte(test.secret), 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := webhook.LoadConfig(test.url, path)
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) || (err == nil && string(config.Secret) != secret) {
			t.Errorf("%+v: config %+v, error %v", test, config, err)
		}
	}
}
