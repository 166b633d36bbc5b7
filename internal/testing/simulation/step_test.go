package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	subjectVM = "vm-0"
	// outageDuration exceeds failure detection and the takeover delay together.
	outageDuration = 10 * time.Second
	// maxRepeatCount limits the repetitions of one case after errUnintendedPostcopy.
	maxRepeatCount = 3
)

// errUnintendedPostcopy occurs in about 1% of the pre-copy handoffs without a fault. A simulated guest
// is so small that the writes during one election exceed the share of memory that pre-copy may resend.
var errUnintendedPostcopy = errors.New("the handoff used post-copy, expected pre-copy")

// stepFault starts a fault that ends after duration.
type stepFault struct {
	name     string
	inject   func(*Host)
	duration time.Duration
}

var stepFaults = []stepFault{
	{"crash", (*Host).Crash, outageDuration},
	{"reboot", (*Host).Crash, 100 * time.Millisecond},
	{"agent-restart", (*Host).KillAgent, agentRestartDelay},
	{"erase", (*Host).EraseData, time.Second},
	{"freeze", (*Host).Isolate, outageDuration},
	{"short-freeze", (*Host).IsolateBriefly, 2 * time.Second},
	{"no-input", (*Host).BlockInput, outageDuration},
	{"no-output", (*Host).BlockOutput, outageDuration},
}

// stepOperation is one use of a protocol. prepare returns the host of each party, and a function
// that returns when the operation has ended, successfully or not.
type stepOperation struct {
	parties []string
	prepare func(c *Cluster) (hosts []*Host, run func() error)
}

// sweepSteps injects each fault into each party before each step of operation.
//
// EVAC_SIMULATION_STEP_STRIDE=1 selects all combinations. The default takes one fault per party
// and every 23rd step, with offsets that depend on the seed.
func sweepSteps(t *testing.T, operation stepOperation) {
	t.Parallel()
	seed, stride := getFirstSeed(t), getSetting(t, "EVAC_SIMULATION_STEP_STRIDE", 0)
	for partyIndex, party := range operation.parties {
		for faultIndex, fault := range stepFaults {
			offset, stride := int(seed%1000)+6*partyIndex+faultIndex, stride
			if stride == 0 {
				if stride = 23; offset%len(stepFaults) != 1 {
					continue
				}
			}
			t.Run(party+"/"+fault.name, func(t *testing.T) {
				t.Parallel()
				RunCluster(t, Options{Seed: seed, GroupSize: chooseGroupSize(t, seed+uint64(partyIndex))}, func(t *testing.T, c *Cluster) {
					createVMs(c, 2)
					stepIndex := offset % stride
					for repeatCount := 0; ; {
						hasFired, err := injectAtStep(c, operation, partyIndex, fault, stepIndex)
						if hasFired {
							stepIndex += stride
						} else if errors.Is(err, errUnintendedPostcopy) && repeatCount < maxRepeatCount {
							repeatCount++
						} else {
							c.RequireNoError(err)
							break
						}
					}
					t.Logf("the operation has at most %d steps", stepIndex)
				})
			})
		}
	}
}

// injectAtStep returns whether the operation reached the step, and the result of the operation.
func injectAtStep(c *Cluster, operation stepOperation, partyIndex int, fault stepFault, stepIndex int) (hasFired bool, err error) {
	hosts, run := operation.prepare(c)
	faultyHost, ended := hosts[partyIndex], make(chan struct{})
	trigger := c.SetTrigger(stepIndex, func() {
		fault.inject(faultyHost)
		time.AfterFunc(fault.duration, func() {
			c.Heal()
			faultyHost.Start()
			close(ended)
		})
	})
	err = run()
	trigger.Disarm()
	c.SetWorkload(subjectVM, IdleWorkload)
	if trigger.HasFired() {
		<-ended
		// A cordon outlasts a restart, and faultyHost may have been down when run lifted it.
		setCordoned(c, false, faultyHost)
	}
	restoreCluster(c)
	// Without a heartbeat in between, two short outages would be one long one.
	time.Sleep(liveness.SuspectTimeout)
	return trigger.HasFired(), err
}

// listFollowers returns the hosts of the disk replicas that do not lead the VM group.
func (h vmHosts) listFollowers() []*Host {
	return slices.DeleteFunc(slices.Clone(h.replicas), func(host *Host) bool { return host == h.leader })
}

func newHandoff(workload Workload, expectedMessage string) stepOperation {
	return stepOperation{
		parties: []string{"source", "target", "leader", "replica"},
		prepare: func(c *Cluster) ([]*Host, func() error) {
			// The owner stays where the last step left it, so the roles overlap in varying ways.
			hosts := getVMHosts(c, subjectVM)
			others := listOtherHosts(c, hosts.owner)
			target := others[c.NewRandom(uint64(time.Now().UnixNano())).IntN(len(others))]
			setWorkload(c, subjectVM, workload)
			return []*Host{hosts.owner, target, hosts.leader, hosts.listFollowers()[0]}, func() error {
				// A fault may leave the guest running for long, and only the transfer needs the load.
				defer time.AfterFunc(time.Second, func() { c.SetWorkload(subjectVM, IdleWorkload) }).Stop()
				if err := hosts.owner.MigrateVM(subjectVM, target); err != nil {
					return err
				}
				err := checkLastEvent(target, subjectVM, vmrecord.EventMigrated, expectedMessage)
				if err != nil && expectedMessage == "" && checkLastEvent(target, subjectVM, vmrecord.EventMigrated, "post-copy") == nil {
					return errUnintendedPostcopy
				}
				return err
			}
		},
	}
}

func checkLastEvent(host *Host, name string, eventType vmrecord.EventType, message string) error {
	time.Sleep(time.Second)
	events, err := host.ListEvents(name)
	if err != nil {
		return err
	}
	if last := events[len(events)-1]; last.Type != string(eventType) || last.Message != message {
		return fmt.Errorf("the last event is %v, expected type %s and message %q", last, eventType, message)
	}
	return nil
}

// A failed move left the VM listed on the target while it ran on the source
// (https://github.com/OpenNebula/one/issues/3582), and two instances ran after a migration
// (https://github.com/kubevirt/kubevirt/issues/15373).
func TestPrecopyHandoffSurvivesFaultAtEveryStep(t *testing.T) {
	sweepSteps(t, newHandoff(BusyWorkload, ""))
}

func TestPostcopyHandoffSurvivesFaultAtEveryStep(t *testing.T) {
	sweepSteps(t, newHandoff(HotWorkload, "post-copy"))
}

func TestFailoverSurvivesFaultAtEveryStep(t *testing.T) {
	sweepSteps(t, stepOperation{
		parties: []string{"old-owner", "new-owner", "leader", "replica"},
		prepare: func(c *Cluster) ([]*Host, func() error) {
			hosts := getVMHosts(c, subjectVM)
			outsiders := listOtherHosts(c, hosts.replicas...)
			oldOwner, newOwner := outsiders[0], outsiders[1]
			// The bystander must not be on the old owner, which may hold a replica of its groups.
			moveVM(c, subjectVM, oldOwner)
			moveVM(c, "vm-1", outsiders[2])
			c.WaitUntilConverged()
			setCordoned(c, true, listOtherHosts(c, newOwner)...)
			oldOwner.SetFailpoint(failpoint.StaleInstance, &failpoint.Rule{MaxHold: 2 * time.Second})
			bootCount := c.GetVMStats(subjectVM).BootCount
			return []*Host{oldOwner, newOwner, hosts.leader, hosts.listFollowers()[0]}, func() (err error) {
				defer setCordoned(c, false, c.ListHosts()...)
				oldOwner.Isolate()
				for deadline := time.Now().Add(outageDuration); c.GetVMStats(subjectVM).BootCount == bootCount; time.Sleep(50 * time.Millisecond) {
					if time.Now().After(deadline) {
						return errors.New("the VM has not restarted")
					}
				}
				return nil
			}
		},
	})
}

func TestCreateSurvivesFaultAtEveryStep(t *testing.T) {
	const name = "created"
	sweepSteps(t, stepOperation{
		// With one open host per zone, the second and third parties hold the new disk and groups.
		parties: []string{"creator", "first-member", "second-member"},
		prepare: func(c *Cluster) ([]*Host, func() error) {
			hosts := c.ListHosts()
			if _, err := hosts[0].GetVM(name); err == nil {
				c.RequireNoError(hosts[0].DeleteVM(name))
				c.WaitUntilConverged()
			}
			setCordoned(c, true, hosts[3:]...)
			return []*Host{hosts[3], hosts[0], hosts[1]}, func() error {
				defer setCordoned(c, false, hosts...)
				err := hosts[3].CreateVM(&evacv1.VMSpec{Name: name})
				time.Sleep(100 * time.Millisecond) // The guest boots after the reply.
				return err
			}
		},
	})
}

func TestDeleteSurvivesFaultAtEveryStep(t *testing.T) {
	const name = "deleted"
	sweepSteps(t, stepOperation{
		parties: []string{"caller", "owner", "leader", "replica"},
		prepare: func(c *Cluster) ([]*Host, func() error) {
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: name}))
			c.WaitUntilConverged()
			hosts := getVMHosts(c, name)
			caller := getAPIHost(c, append(hosts.replicas, hosts.owner)...)
			return []*Host{caller, hosts.owner, hosts.leader, hosts.listFollowers()[0]}, func() error {
				err := caller.DeleteVM(name)
				time.Sleep(100 * time.Millisecond) // The VM group is destroyed after the reply.
				return err
			}
		},
	})
}
