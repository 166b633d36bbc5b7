package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/time/rate"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/base/failpoint"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/keysync"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/backup"
	"evac/internal/control/poolcontrol"
	"evac/internal/control/provision"
	"evac/internal/control/recovery"
	"evac/internal/control/supervisor"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/version"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/cost"
	"evac/internal/vm/driver"
)

const (
	maxRequestBytes = 1 << 20
	// requestTimeout bounds every unary call but those of unboundedProcedures.
	requestTimeout = 30 * time.Second
	// readTimeout bounds a read of one group.
	readTimeout = 5 * time.Second
)

// Config holds the server's dependencies.
type Config struct {
	Authority   *pki.Authority
	Transport   *transport.Transport
	Members     membership.Directory
	Groups      *multiraft.Node
	Catalog     *catalog.Client
	Provisioner *provision.Provisioner
	Recoverer   *recovery.Recoverer
	Objects     *objectstore.Follower
	Backups     *backup.Service
	Meter       *cost.Meter
	Cluster     *clusterstate.Collector
	Drivers     map[string]driver.Driver
	Keys        *keysync.Service
	Logger      *slog.Logger
	// PoolReporter, unless nil, learns of refused creations.
	PoolReporter *poolcontrol.Reporter
	// IsSlow, unless nil, is hoststate.State.IsSlow of the local host.
	IsSlow func() bool
	// Failpoints is nil unless failpoints are enabled.
	Failpoints *failpoint.Set
}

// Server implements evacv1connect.EvacServiceHandler.
type Server struct {
	Config
	isolation      isolationCache
	observations   observationTable
	refusalLimiter *rate.Limiter
	changeEvents   *workqueue.Queue[*catalog.Event]
}

// New returns a server.
func New(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.IsSlow == nil {
		config.IsSlow = func() bool { return false }
	}
	s := &Server{
		Config: config, isolation: isolationCache{turn: make(chan struct{}, 1)},
		refusalLimiter: rate.NewLimiter(rate.Every(refusalInterval), refusalBurst),
	}
	s.changeEvents = workqueue.New(config.Logger, s.storeChangeEvent)
	if config.Transport != nil {
		optionsMethod.Handle(config.Transport, s.handleOptions)
	}
	return s
}

// Close abandons the events that the catalog has not stored yet.
func (s *Server) Close() { s.changeEvents.Close() }

// NewHandler returns the path prefix and the authenticating HTTP handler of the API.
func (s *Server) NewHandler() (string, http.Handler) {
	return evacv1connect.NewEvacServiceHandler(s,
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithConditionalHandlerOptions(selectCompression),
		newCodecOption(), connect.WithInterceptors(interceptor{s.interceptCall, s}))
}

// selectCompression leaves disk exports uncompressed, because gzip is slower than a host's link. It replaces the gzip of the
// standard library, which would take much of the time of a large listing.
func selectCompression(spec connect.Spec) []connect.HandlerOption {
	minBytes := 4096
	if spec.StreamType != connect.StreamTypeUnary {
		minBytes = math.MaxInt
	}
	return []connect.HandlerOption{connect.WithCompressMinBytes(minBytes), connect.WithCompression("gzip", newDecompressor, newCompressor)}
}

func newDecompressor() connect.Decompressor { return &gzip.Reader{} }

func newCompressor() connect.Compressor { return gzip.NewWriter(nil) }

var errHostNotFound = errors.New("no such host")

var errorCodes = []struct {
	class error
	code  connect.Code
}{
	{version.ErrNotEnabled, connect.CodeFailedPrecondition},
	{vmrecord.ErrInvalidSpec, connect.CodeInvalidArgument},
	{objectstore.ErrInvalidChange, connect.CodeInvalidArgument},
	{objectstore.ErrNotConfigured, connect.CodeFailedPrecondition},
	{image.ErrNotFound, connect.CodeNotFound},
	{image.ErrExists, connect.CodeAlreadyExists},
	{image.ErrTooMany, connect.CodeResourceExhausted},
	{backup.ErrNotFound, connect.CodeNotFound},
	{backup.ErrOutdated, connect.CodeDataLoss},
	{backup.ErrSourceRunning, connect.CodeFailedPrecondition},
	{backup.ErrNoHeartbeat, connect.CodeFailedPrecondition},
	{checkpointer.ErrOutdatedRecord, connect.CodeFailedPrecondition},
	{recovery.ErrDeleted, connect.CodeNotFound},
	{recovery.ErrInvalidSource, connect.CodeInvalidArgument},
	{recovery.ErrBlocked, connect.CodeFailedPrecondition},
	{recovery.ErrNoSource, connect.CodeFailedPrecondition},
	{diskprotocol.ErrPartialImport, connect.CodeFailedPrecondition},
	{diskprotocol.ErrNoFork, connect.CodeFailedPrecondition},
	{diskrecord.ErrTooManyPins, connect.CodeResourceExhausted},
	{catalog.ErrNotFound, connect.CodeNotFound},
	{multiraft.ErrGroupNotFound, connect.CodeNotFound},
	{errHostNotFound, connect.CodeNotFound},
	{pki.ErrTokenNotFound, connect.CodeNotFound},
	{pki.ErrInvalidToken, connect.CodeUnauthenticated},
	{pki.ErrTooManyKeys, connect.CodeFailedPrecondition},
	{keysync.ErrNotReady, connect.CodeFailedPrecondition},
	{addresspool.ErrInvalid, connect.CodeInvalidArgument},
	{addresspool.ErrOverlap, connect.CodeAlreadyExists},
	{addresspool.ErrNotFound, connect.CodeNotFound},
	{hostpool.ErrInvalid, connect.CodeInvalidArgument},
	{hostpool.ErrNotFound, connect.CodeNotFound},
	{hostpool.ErrConflict, connect.CodeFailedPrecondition},
	{catalog.ErrAddressTaken, connect.CodeAlreadyExists},
	{provision.ErrExists, connect.CodeAlreadyExists},
	{placement.ErrNoCapacity, connect.CodeResourceExhausted},
	{replicastore.ErrNoCapacity, connect.CodeResourceExhausted},
	{catalog.ErrNoAddresses, connect.CodeResourceExhausted},
	{supervisor.ErrAborted, connect.CodeAborted},
	{supervisor.ErrBusy, connect.CodeFailedPrecondition},
	{vmrecord.ErrConflict, connect.CodeFailedPrecondition},
}

// convertError classifies what is not the caller's fault as UNAVAILABLE: a host or a group did
// not answer, and the call may or may not have taken effect.
func convertError(err error) error {
	if _, ok := errors.AsType[*connect.Error](err); ok || err == nil {
		return err
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.class) {
			return connect.NewError(entry.code, err)
		}
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

// SetFailpoint implements the API call of the same name.
func (s *Server) SetFailpoint(_ context.Context, request *evacv1.SetFailpointRequest) (*evacv1.SetFailpointResponse, error) {
	if s.Failpoints == nil {
		return nil, newError(connect.CodeFailedPrecondition, "the agent was not started with --enable-failpoints")
	}
	var rule *failpoint.Rule
	if request.Armed {
		rule = &failpoint.Rule{VM: request.Vm, ExemptVMs: request.ExemptVms, TargetHosts: request.TargetHosts, MaxHold: request.MaxHold.AsDuration()}
	}
	if err := s.Failpoints.Configure(failpoint.Name(request.Name), rule); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &evacv1.SetFailpointResponse{}, nil
}
