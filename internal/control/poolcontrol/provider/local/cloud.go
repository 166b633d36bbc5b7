// Package local is a cloud on one machine, for evac dev, drills and the simulation. It has the delays and the faults of a
// real one, and leaves the instances themselves to a Machines.
package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/control/poolcontrol/provider"
)

// ErrLostResponse is the result of a call that has had its effect.
var ErrLostResponse = errors.New("the response was lost")

// Machines runs the instances of a Cloud. Its methods are called concurrently.
type Machines interface {
	// CreateMachine must not wait.
	CreateMachine(id string, offering provider.Offering) (netip.Addr, error)
	// BootMachine starts the agent. ctx ends before DestroyMachine.
	BootMachine(ctx context.Context, instance provider.Instance, request provider.LaunchRequest)
	// RevokeMachine delivers a notice. The Cloud destroys the machine when it returns, or at deadline if that is later.
	RevokeMachine(ctx context.Context, id string, deadline time.Time)
	// DestroyMachine is called once. isRequested is true for a call of TerminateInstance.
	DestroyMachine(id string, isRequested bool)
}

// InstanceType has the capacities of an agent.
type InstanceType struct {
	Name                   string
	MemoryBytes, DiskBytes int64
}

// Faults is the behaviour of a Cloud. The zero value is that of a perfect one.
type Faults struct {
	// LaunchDelay is the time from a launch to the boot.
	LaunchDelay time.Duration
	// ResponseDelay is the time from the effect of a launch to its response.
	ResponseDelay time.Duration
	// ListDelay is the age at which an instance appears in listings.
	ListDelay time.Duration
	// IsSpotEmpty fails all spot launches.
	IsSpotEmpty bool
	// LostResponseFraction of the launches and terminations return ErrLostResponse.
	LostResponseFraction float64
	// FailedBootFraction of the instances never start an agent.
	FailedBootFraction float64
}

// Config describes a Cloud.
type Config struct {
	Machines Machines
	Zones    []string
	Types    []InstanceType
	Faults   Faults
	Seed     uint64
	// OnLaunch, unless it is nil, is called for the first request with each token, between its effect and its response.
	OnLaunch func(request provider.LaunchRequest, result provider.LaunchResult, running []provider.Instance)
}

// Cloud implements provider.Provider.
type Cloud struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu        sync.Mutex
	faults    Faults
	random    *rand.Rand
	instances []*instance
	launches  map[string]launch
	// meanSpotLifetime and notice are those of SetReclaims.
	meanSpotLifetime, notice time.Duration
}

type launch struct {
	request provider.LaunchRequest
	result  provider.LaunchResult
}

type instance struct {
	provider.Instance
	tags       map[string]string
	launchTime time.Time
	isRevoked  bool
	// isBooted is set when BootMachine has returned, and cancelReclaim while a reclaim is scheduled.
	isBooted      bool
	cancelReclaim context.CancelFunc
	// ctx ends with the instance. boot is done when BootMachine has returned.
	ctx    context.Context
	cancel context.CancelFunc
	boot   sync.WaitGroup
}

// NewCloud returns a cloud without instances.
func NewCloud(config Config) *Cloud {
	c := &Cloud{config: config, faults: config.Faults, random: rand.New(rand.NewPCG(config.Seed, 0)), launches: map[string]launch{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close ends the boots and the reclaims. It destroys no machine.
func (c *Cloud) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.tasks.Wait()
}

// UpdateFaults affects later calls and instances.
func (c *Cloud) UpdateFaults(update func(*Faults)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update(&c.faults)
}

// ListOfferings implements provider.Provider.
func (c *Cloud) ListOfferings(_ context.Context, pool provider.Pool) (offerings []provider.Offering, err error) {
	for _, name := range pool.InstanceTypes {
		index := slices.IndexFunc(c.config.Types, func(other InstanceType) bool { return other.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("the local provider has no instance type %q; it has %s", name, c.config.Types[0].Name)
		}
		for _, zone := range c.config.Zones {
			for _, lifecycle := range []hostpool.Lifecycle{hostpool.Spot, hostpool.OnDemand} {
				offerings = append(offerings, provider.Offering{
					Offering:    hostpool.Offering{InstanceType: name, Zone: zone, Lifecycle: lifecycle},
					MemoryBytes: c.config.Types[index].MemoryBytes, DiskBytes: c.config.Types[index].DiskBytes,
				})
			}
		}
	}
	return offerings, nil
}

// LaunchInstances implements provider.Provider.
func (c *Cloud) LaunchInstances(ctx context.Context, pool provider.Pool, request provider.LaunchRequest) (provider.LaunchResult, error) {
	c.mu.Lock()
	earlier, isRepeated := c.launches[request.Token]
	if !isRepeated {
		earlier = launch{request, c.createInstancesLocked(pool, request)}
		c.launches[request.Token] = earlier
	}
	delay, err := c.faults.ResponseDelay, c.drawResponseLossLocked()
	c.mu.Unlock()
	if !isRepeated && c.config.OnLaunch != nil {
		c.config.OnLaunch(request, earlier.result, c.ListRunningInstances())
	}
	if !reflect.DeepEqual(earlier.request, request) {
		err = fmt.Errorf("token %s was used with other parameters", request.Token)
	}
	if err = errors.Join(err, workqueue.Sleep(ctx, delay)); err != nil {
		return provider.LaunchResult{}, err
	}
	return earlier.result, nil
}

func (c *Cloud) drawResponseLossLocked() error {
	if c.random.Float64() < c.faults.LostResponseFraction {
		return ErrLostResponse
	}
	return nil
}

func (c *Cloud) createInstancesLocked(pool provider.Pool, request provider.LaunchRequest) (result provider.LaunchResult) {
	addFailure := func(kind hostpool.FailureKind, message string) provider.LaunchResult {
		result.Failures = []hostpool.Failure{{Kind: kind, Message: message}}
		return result
	}
	if len(request.Offerings) == 0 || c.ctx.Err() != nil {
		return addFailure(hostpool.FailureInvalid, "the request has no offering, or the cloud is closed")
	}
	offerings, _ := c.ListOfferings(c.ctx, provider.Pool{InstanceTypes: []string{request.Offerings[0].InstanceType}})
	index := slices.IndexFunc(offerings, func(offering provider.Offering) bool { return offering.Offering == request.Offerings[0] })
	if index < 0 {
		return addFailure(hostpool.FailureInvalid, fmt.Sprintf("%s is not offered", request.Offerings[0]))
	} else if c.faults.IsSpotEmpty && offerings[index].Lifecycle == hostpool.Spot {
		return addFailure(hostpool.FailureNoCapacity, "spot capacity is empty")
	}
	for range request.Count {
		created := &instance{tags: maps.Clone(pool.Tags), launchTime: time.Now()}
		created.Instance = provider.Instance{ID: fmt.Sprintf("local-%d", len(c.instances)+1), Launch: request.Token, Offering: offerings[index].Offering}
		var err error
		if created.Address, err = c.config.Machines.CreateMachine(created.ID, offerings[index]); err != nil {
			return addFailure(hostpool.FailureQuota, err.Error())
		}
		c.instances, result.Instances = append(c.instances, created), append(result.Instances, created.Instance)
		c.startInstanceLocked(created, request)
	}
	return result
}

func (c *Cloud) startInstanceLocked(created *instance, request provider.LaunchRequest) {
	created.ctx, created.cancel = context.WithCancel(c.ctx)
	faults, described := c.faults, created.Instance
	doesBoot := c.random.Float64() >= faults.FailedBootFraction
	created.boot.Add(1)
	c.tasks.Go(func() {
		defer created.boot.Done()
		if workqueue.SleepWhileActive(created.ctx, faults.LaunchDelay) && doesBoot {
			c.config.Machines.BootMachine(created.ctx, described, request)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		created.isBooted = true
		c.scheduleReclaimLocked(created, c.meanSpotLifetime/2)
	})
}

// SetReclaims gives each spot instance a notice at a random time: a booted one within meanSpotLifetime, and a later one
// between a half and one and a half times that long after its boot. Zero ends the reclaims.
func (c *Cloud) SetReclaims(meanSpotLifetime, notice time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meanSpotLifetime, c.notice = meanSpotLifetime, notice
	for _, target := range c.instances {
		c.scheduleReclaimLocked(target, 0)
	}
}

func (c *Cloud) scheduleReclaimLocked(target *instance, minDelay time.Duration) {
	if target.cancelReclaim != nil {
		target.cancelReclaim()
	}
	if c.meanSpotLifetime == 0 || target.Lifecycle != hostpool.Spot || !target.isBooted || target.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(target.ctx)
	target.cancelReclaim = cancel
	delay, notice := minDelay+time.Duration(c.random.Int64N(int64(c.meanSpotLifetime))), c.notice
	c.tasks.Go(func() {
		if workqueue.SleepWhileActive(ctx, delay) {
			c.ReclaimInstance(target.ID, notice)
		}
	})
}

// DestroyInstance ends an instance without a notice. It ignores an unknown id.
func (c *Cloud) DestroyInstance(id string) {
	c.mu.Lock()
	target := c.findInstanceLocked(id)
	c.mu.Unlock()
	if target != nil {
		c.destroyInstance(target, false)
	}
}

func (c *Cloud) findInstanceLocked(id string) *instance {
	if index := slices.IndexFunc(c.instances, func(other *instance) bool { return other.ID == id }); index >= 0 {
		return c.instances[index]
	}
	return nil
}

// ReclaimInstance gives a running instance its only notice, and destroys it afterwards. It does not wait.
func (c *Cloud) ReclaimInstance(id string, notice time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	target, deadline := c.findInstanceLocked(id), time.Now().Add(notice)
	if target == nil || target.isRevoked || target.ctx.Err() != nil {
		return
	}
	target.isRevoked = true
	c.tasks.Go(func() {
		if c.config.Machines.RevokeMachine(target.ctx, id, deadline); workqueue.SleepWhileActive(target.ctx, time.Until(deadline)) {
			c.destroyInstance(target, false)
		}
	})
}

func (c *Cloud) destroyInstance(target *instance, isRequested bool) {
	c.mu.Lock()
	wasTerminated := target.IsTerminated
	target.IsTerminated = true
	c.mu.Unlock()
	if !wasTerminated {
		target.cancel()
		target.boot.Wait()
		c.config.Machines.DestroyMachine(target.ID, isRequested)
	}
}

func (i *instance) hasTags(tags map[string]string) bool {
	for key, value := range tags {
		if i.tags[key] != value {
			return false
		}
	}
	return true
}

// ListInstances implements provider.Provider.
func (c *Cloud) ListInstances(_ context.Context, pool provider.Pool) (instances []provider.Instance, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, listed := range c.instances {
		if listed.hasTags(pool.Tags) && time.Since(listed.launchTime) >= c.faults.ListDelay {
			instances = append(instances, listed.Instance)
		}
	}
	return instances, nil
}

// ListRunningInstances returns the instances that are not terminated, without any fault.
func (c *Cloud) ListRunningInstances() (instances []provider.Instance) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, listed := range c.instances {
		if !listed.IsTerminated {
			instances = append(instances, listed.Instance)
		}
	}
	return instances
}

// TerminateInstance implements provider.Provider.
func (c *Cloud) TerminateInstance(_ context.Context, pool provider.Pool, id string) error {
	c.mu.Lock()
	target, err := c.findInstanceLocked(id), c.drawResponseLossLocked()
	c.mu.Unlock()
	if target == nil {
		return err
	} else if !target.hasTags(pool.Tags) {
		return fmt.Errorf("instance %s lacks the tags %v", id, pool.Tags)
	}
	c.destroyInstance(target, true)
	return err
}
