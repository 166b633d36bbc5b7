package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/network/pki"
)

func createCluster(t *testing.T) (serverAddress string, credentials client.Credentials) {
	return createFilteredCluster(t, func(*http.Request) error { return nil })
}

// createFilteredCluster refuses the requests for which checkRequest fails.
func createFilteredCluster(t *testing.T, checkRequest func(*http.Request) error) (serverAddress string, credentials client.Credentials) {
	authority, err := pki.CreateAuthority(pki.Settings{})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, handler := evacv1connect.NewEvacServiceHandler(evacv1connect.UnimplementedEvacServiceHandler{})
	server := &http.Server{TLSConfig: authority.GetAPIServerTLSConfig(), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := authority.VerifyBearerToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")); err != nil || request.ProtoMajor != 2 {
			t.Errorf("request has protocol %s and token error %v", request.Proto, err)
		}
		if err := checkRequest(request); err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
	if credentials, err = authority.CreateCredentials(pki.RoleAdmin, time.Hour); err != nil {
		t.Fatal(err)
	}
	return listener.Addr().String(), credentials
}

func TestClientSkipsUnresponsiveAndForeignServers(t *testing.T) {
	const unresponsiveAddress = "unresponsive.invalid:1"
	address, credentials := createCluster(t)
	foreignAddress, _ := createCluster(t)
	path := filepath.Join(t.TempDir(), "credentials.json")
	if err := credentials.Save(path); err != nil {
		t.Fatal(err)
	}
	credentials, err := client.LoadCredentials(path)
	if err != nil {
		t.Fatal(err)
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == unresponsiveAddress {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	for expected, servers := range map[connect.Code][]string{
		connect.CodeUnimplemented: {unresponsiveAddress, foreignAddress, address},
		connect.CodeUnavailable:   {foreignAddress},
	} {
		c, err := client.New(client.Config{Servers: servers, Credentials: credentials, DialContext: dial})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.GetStatus(t.Context(), &evacv1.GetStatusRequest{}); connect.CodeOf(err) != expected {
			t.Errorf("servers %v: error is %v, expected code %s", servers, err, expected)
		}
		c.Close()
	}
}

func TestCredentialsMayHaveByteOrderMark(t *testing.T) {
	_, expected := createCluster(t)
	data, err := json.Marshal(expected)
	path := filepath.Join(t.TempDir(), "credentials.json")
	if err := errors.Join(err, os.WriteFile(path, []byte("\ufeff"+string(data)+"\r\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if credentials, err := client.LoadCredentials(path); err != nil || credentials != expected {
		t.Errorf("the loaded credentials differ from the saved ones (error: %v)", err)
	}
}

// The first connection to the sole server leads to an isolated agent, as it can through a gateway.
func TestClientLeavesIsolatedAgentBehindSoleServer(t *testing.T) {
	var firstPeer atomic.Value
	address, credentials := createFilteredCluster(t, func(request *http.Request) error {
		if firstPeer.CompareAndSwap(nil, request.RemoteAddr); firstPeer.Load() != request.RemoteAddr {
			return nil
		}
		err := connect.NewError(connect.CodeUnavailable, errors.New("isolated"))
		if request.Header.Get(client.HeaderCanFailOver) != "" {
			err.Meta().Set(client.HeaderRefusal, string(client.RefusalIsolated))
		}
		return err
	})
	c, err := client.New(client.Config{Servers: []string{address}, Credentials: credentials})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.CreateVM(t.Context(), &evacv1.CreateVMRequest{}); connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Errorf("the error is %v, expected the answer of another agent", err)
	}
}
