package multiraft

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
)

// listFilesWith returns the files of the host's store that contain marker.
func (c *testCluster) listFilesWith(index int, marker []byte) (names []string) {
	files, directory := c.copyDisk(index), testDirectory+"/"+storeDirectory
	allNames, err := files.List(directory)
	c.requireSuccess(err)
	for _, name := range allNames {
		content, err := durable.ReadFile(files, files.PathJoin(directory, name))
		if c.requireSuccess(err); bytes.Contains(content, marker) {
			names = append(names, name)
		}
	}
	return names
}

// The state is large enough to reach tables and recycled logs.
func TestErasureLeavesNoStateOfRemovedReplicas(t *testing.T) {
	t.Parallel()
	runCluster(t, 1, 1, func(c *testCluster) {
		const groupCount, markerBytes = 20, 32
		node, value := c.getNode(0), make([]byte, MaxCommandBytes/2)
		_, _ = rand.Read(value)
		marker := value[len(value)/2:][:markerBytes]
		for round := range 2 {
			for index := range groupCount {
				group := ids.VMID(1 + round*groupCount + index).GetGroup(ids.KindVM)
				c.requireSuccess(node.CreateGroup(c.newContext(requestTimeout), group, c.getIDs(0), map[string][]byte{"key": value}))
			}
			for _, info := range node.ListLocalGroups() {
				c.requireSuccess(node.DestroyGroup(c.newContext(requestTimeout), info.Group))
			}
			if time.Sleep(time.Second); len(c.listFilesWith(0, marker)) == 0 {
				t.Fatal("no file has the marker before the erasure")
			}
			c.requireSuccess(node.EraseRemovedData(c.newContext(requestTimeout)))
			if names := c.listFilesWith(0, marker); len(names) > 0 {
				t.Errorf("the files %v have the state of a removed replica, expected none", names)
			}
		}
	})
}
