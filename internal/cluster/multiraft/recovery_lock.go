package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// recoveryLockTimeout ends the lock of a caller that has crashed. It exceeds the time from the last
// lock to the rebuild, which is a quorum check and an inspection.
const recoveryLockTimeout = 2 * (QuorumCheckTimeout + inspectionTimeout)

var (
	lockMethod = transport.Method[lockRequest, struct{}]{Name: "multiraft.lock-recovery", Class: linksched.ClassControl}

	errRecoveryInProgress = errors.New("another recovery of the group is in progress")
)

type lockRequest struct {
	Group ids.GroupID
	// Token identifies one call of ForceRecover.
	Token   uint64
	Release bool
}

// recoveryLock gives one call of ForceRecover the exclusive use of the local replica of a group.
type recoveryLock struct {
	token      uint64
	expiryTime time.Time
}

// lockHosts waits for the lock of each of hosts. They must be sorted, which excludes a deadlock.
func (n *Node) lockHosts(ctx context.Context, hosts []ids.HostID, request lockRequest) error {
	for _, host := range hosts {
		if _, err := callWithRetries(ctx, n, lockMethod, host, request); err != nil {
			return err
		}
	}
	return nil
}

// unlockHosts ignores errors, because a lock expires.
func (n *Node) unlockHosts(ctx context.Context, hosts []ids.HostID, request lockRequest) {
	request.Release = true
	callEachHost(context.WithoutCancel(ctx), n, lockMethod, hosts, request)
}

func (n *Node) serveLock(ctx context.Context, _ ids.HostID, request lockRequest) (struct{}, error) {
	result, err := callOnLoop(ctx, n, func(respond func(error)) {
		maps.DeleteFunc(n.recoveryLocks, func(_ ids.GroupID, lock recoveryLock) bool { return time.Now().After(lock.expiryTime) })
		if lock, isHeld := n.recoveryLocks[request.Group]; isHeld && lock.token != request.Token {
			respond(fmt.Errorf("group %s: %w", request.Group, errRecoveryInProgress))
			return
		}
		if request.Release {
			delete(n.recoveryLocks, request.Group)
		} else {
			n.recoveryLocks[request.Group] = recoveryLock{token: request.Token, expiryTime: time.Now().Add(recoveryLockTimeout)}
		}
		respond(nil)
	})
	return struct{}{}, errors.Join(err, result)
}

// holdsRecoveryLock reports whether no other call has locked group since token did.
func (n *Node) holdsRecoveryLock(group ids.GroupID, token uint64) bool {
	lock, isHeld := n.recoveryLocks[group]
	return isHeld && lock.token == token
}
