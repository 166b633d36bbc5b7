package testbed

import "errors"

// killAgent kills only the node's main process. Its link, its guests and its other processes stay, and peers receive
// resets. The returned function starts the same command again, unless the node has crashed meanwhile.
func (l *Local) killAgent(node *localNode) (func() error, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	killed := node.tree
	if killed == nil || killed.isRootKilled {
		return nil, errors.New("its agent is not running")
	}
	killed.isRootKilled = true
	return func() error {
		<-killed.exited
		node.lifecycleMu.Lock()
		defer node.lifecycleMu.Unlock()
		l.mu.Lock()
		defer l.mu.Unlock()
		if node.tree != killed {
			return nil
		}
		tree, err := startProcessTree(node.attachment.namespace, killed.command, node.LogPath)
		if err != nil {
			return err
		}
		tree.orphanSessionIDs.Store(killed.orphanSessionIDs.Load())
		node.tree = tree
		go l.watchExit(node, tree)
		return nil
	}, killed.killRoot()
}
