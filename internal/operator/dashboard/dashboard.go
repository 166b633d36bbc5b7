// Package dashboard serves a read-only web page of a cluster.
//
// The browser gets JSON documents, whose types are in assets/data.js, and no credentials. No request
// parameter reaches the API, and the Cluster interface has no call that changes anything. The documents
// are cached, so the load on the cluster does not grow with the number of viewers, and is zero without
// one. They are independent, so deadlines stay visible while the catalog is unavailable.
//
// A visible page polls every second, and each document is cached for 0.5 to 5 s. The page loads nothing from other servers, and
// keeps its selections in the URL. It shows a banner after a failed call or for data older than 10 s, and marks a list that
// lacks a catalog shard as incomplete. Tables show the 200 most urgent rows; a filter searches all VMs and retained events. An
// evacuation that has lost VMs keeps its row for an hour.
//
// The server refuses a Host header other than localhost, an IP address or an allowed name, which prevents DNS rebinding.
package dashboard

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// DefaultAddress is reachable from the local machine only.
const DefaultAddress = "127.0.0.1:7480"

// The Trusted Types directives make the browser refuse every API that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// Cluster is the part of the API that the dashboard uses.
type Cluster interface {
	ListHosts(context.Context, *evacv1.ListHostsRequest) (*evacv1.ListHostsResponse, error)
	ListHostPools(context.Context, *evacv1.ListHostPoolsRequest) (*evacv1.ListHostPoolsResponse, error)
	GetStatus(context.Context, *evacv1.GetStatusRequest) (*evacv1.GetStatusResponse, error)
	ListVMs(context.Context, *evacv1.ListVMsRequest) (*evacv1.ListVMsResponse, error)
	ListVMActivity(context.Context, *evacv1.ListVMActivityRequest) (*evacv1.ListVMActivityResponse, error)
	ListEvents(context.Context, *evacv1.ListEventsRequest) (*evacv1.ListEventsResponse, error)
}

// NewHandler returns the page and its data. It answers requests whose Host header is an IP address,
// localhost or one of allowedHosts. Any other name could be that of a foreign page whose DNS record
// has been rebound to this server.
func NewHandler(cluster Cluster, allowedHosts []string) http.Handler {
	files, _ := fs.Sub(assets, "assets") // The directory name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /data/hosts", newDocument(func(ctx context.Context) ([]byte, error) {
		return encodeResponse(cluster.ListHosts(ctx, &evacv1.ListHostsRequest{}))
	}))
	mux.Handle("GET /data/status", newDocument(func(ctx context.Context) ([]byte, error) {
		return encodeResponse(cluster.GetStatus(ctx, &evacv1.GetStatusRequest{}))
	}))
	mux.Handle("GET /data/pools", newDocument(func(ctx context.Context) ([]byte, error) {
		return encodeResponse(cluster.ListHostPools(ctx, &evacv1.ListHostPoolsRequest{}))
	}))
	vms := newVMIndex(cluster)
	mux.Handle("GET /data/vms", vms.rows)
	mux.HandleFunc("GET /data/vm", vms.serveDetail)
	mux.Handle("GET /data/events", newEventLog(cluster, vms))
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		switch name, site := (&url.URL{Host: request.Host}).Hostname(), request.Header.Get("Sec-Fetch-Site"); {
		case !isHostAllowed(name, allowedHosts):
			http.Error(w, fmt.Sprintf("host name %.100q is not allowed; add it with --allow-host", name), http.StatusForbidden)
		case request.URL.Path != "/" && (site == "cross-site" || site == "same-site"):
			http.Error(w, "cross-origin requests are not allowed", http.StatusForbidden)
		default:
			mux.ServeHTTP(w, request)
		}
	})
}

func encodeResponse(response proto.Message, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response)
}

func isHostAllowed(name string, allowedHosts []string) bool {
	_, err := netip.ParseAddr(name)
	isEqual := func(allowed string) bool { return strings.EqualFold(name, allowed) }
	return err == nil || isEqual("localhost") || slices.ContainsFunc(allowedHosts, isEqual)
}

// Serve serves listener until ctx ends, after which it returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
