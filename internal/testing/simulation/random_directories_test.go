package simulation

import (
	"errors"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
	"evac/internal/network/pki"
)

// directoryContent maps each path under dataDirectory to the content of its file. The path of a
// directory ends with a slash.
type directoryContent map[string]string

const raftDirectory = dataDirectory + "/raft"

func readDirectory(files vfs.FS, path string) directoryContent {
	content := directoryContent{}
	if info, err := files.Stat(path); err == nil && info.IsDir() {
		content[path+"/"] = ""
		names, _ := files.List(path) // A vfs.MemFS fails only for a missing path.
		for _, name := range names {
			maps.Copy(content, readDirectory(files, files.PathJoin(path, name)))
		}
	} else if data, err := durable.ReadFile(files, path); err == nil {
		content[path] = string(data)
	}
	return content
}

// mountVolume crashes host, and replaces its directory at path by the one at sourcePath in source. If
// that does not exist, neither does path.
func (e *episode) mountVolume(host *Host, path string, source vfs.FS, sourcePath string) {
	host.Crash()
	data := host.CopyData()
	err := errors.Join(data.RemoveAll(path), durable.SyncDirectory(data, data.PathDir(path)))
	for sourceName, content := range readDirectory(source, sourcePath) {
		name := path + sourceName[len(sourcePath):]
		if err = errors.Join(err, durable.CreateDirectory(data, data.PathDir(name))); name[len(name)-1] != '/' {
			err = errors.Join(err, durable.ReplaceFile(data, name, []byte(content)))
		}
	}
	if err != nil {
		e.reportViolation("mount %s on %s: %v", path, host.Name, err)
	}
	host.ReplaceData(data)
}

// mountEmptyVolume is mountVolume for a mount point without its volume.
func (e *episode) mountEmptyVolume(host *Host, path string) {
	empty := vfs.NewMem()
	_ = empty.MkdirAll(path, 0o700) // No file is in the way.
	e.mountVolume(host, path, empty, path)
}

// createForeignDirectory returns the data directory of a host of another cluster.
func (e *episode) createForeignDirectory() *vfs.MemFS {
	files := vfs.NewMem()
	authority, err := pki.CreateAuthority(e.network.GetAuthority().GetSettings())
	e.RequireNoError(err)
	e.RequireNoError(getError(datadir.CreateCluster(files, dataDirectory, authority)))
	opened, err := datadir.Open(files, dataDirectory, authority)
	e.RequireNoError(err)
	e.RequireNoError(opened.Close())
	return files
}

// startUnlessRefused reports whether the agent has started. A refusal must leave the directory unchanged.
func (e *episode) startUnlessRefused(host *Host) bool {
	before := readDirectory(host.files.Load(), dataDirectory)
	err := host.TryStart()
	if err == nil {
		return true
	}
	e.Logf("the start of %s returned %v", host.Name, err)
	if isUnchanged := maps.Equal(before, readDirectory(host.files.Load(), dataDirectory)); !isUnchanged || !errors.Is(err, datadir.ErrRefused) {
		e.reportViolation("the start of %s returned %v, expected ErrRefused; its directory is unchanged: %t", host.Name, err, isUnchanged)
	}
	return false
}

// planRefusedDirectories starts any number of hosts with a missing, swapped or foreign volume, and later with their own.
func (e *episode) planRefusedDirectories() {
	hosts, foreign := e.drawHostOrder(), e.createForeignDirectory()
	for index, host := range hosts[:1+e.random.IntN(len(hosts))] {
		part, outage, neighbor := drawElement(e, []string{raftDirectory, diskDirectory}), e.drawOutage(), hosts[(index+1)%len(hosts)].CopyData()
		mountWrongVolume := drawElement(e, []func(own *vfs.MemFS){
			func(*vfs.MemFS) { e.mountEmptyVolume(host, part) },
			func(*vfs.MemFS) { e.mountVolume(host, raftDirectory, vfs.NewMem(), raftDirectory) },
			func(*vfs.MemFS) { e.mountVolume(host, part, neighbor, part) },
			func(*vfs.MemFS) { e.mountVolume(host, part, foreign, part) },
			func(*vfs.MemFS) { e.mountVolume(host, dataDirectory, foreign, dataDirectory) },
			func(own *vfs.MemFS) {
				e.mountVolume(host, raftDirectory, own, diskDirectory)
				e.mountVolume(host, diskDirectory, own, raftDirectory)
			},
		})
		e.addAction(func() {
			host.Crash()
			own := host.CopyData()
			if mountWrongVolume(own); e.startUnlessRefused(host) {
				e.reportViolation("%s has started with a wrong volume", host.Name)
			}
			host.ReplaceData(own)
			time.Sleep(outage)
			host.Start()
		})
	}
}

// planSwappedDirectories starts two hosts on each other's whole directories, and so under each other's IDs.
func (e *episode) planSwappedDirectories() {
	hosts, outages := e.drawHostOrder()[:2], []time.Duration{e.drawOutage() / 2, e.drawOutage() / 2}
	e.backups[hosts[0]], e.backups[hosts[1]] = e.backups[hosts[1]], e.backups[hosts[0]]
	e.addAction(func() {
		hosts[0].Crash()
		hosts[1].Crash()
		first, second := hosts[0].CopyData(), hosts[1].CopyData()
		hosts[0].ReplaceData(second)
		hosts[1].ReplaceData(first)
		for index, host := range hosts {
			time.Sleep(outages[index])
			host.Start()
		}
	})
}

// planAcceptedDirectory starts one host with volumes that lack some of its data. It gets its own back if the
// agent refuses them, and may also get them back after it has run under the same ID.
func (e *episode) planAcceptedDirectory() {
	hosts, outage, runTime, getsOwnBack := e.drawHostOrder(), e.drawOutage()/2, e.drawOutage()/2, e.drawOneIn(2)
	host, backup, otherBackup := hosts[0], e.backups[hosts[0]], e.backups[hosts[1]].CrashClone(vfs.CrashCloneCfg{})
	e.RequireNoError(durable.ReplaceFile(otherBackup, diskDirectory+"/"+datadir.AcceptFile, nil))
	kind := drawElement(e, []string{"old raft", "old disks", "old root", "absent disks", "only disks", "accepted disks of another host"})
	e.addAction(func() {
		e.Logf("%s gets a directory with %s", host.Name, kind)
		host.Crash()
		own, ownID := host.CopyData(), host.GetID()
		switch kind {
		case "old raft":
			e.mountVolume(host, raftDirectory, backup, raftDirectory)
		case "old disks":
			e.mountVolume(host, diskDirectory, backup, diskDirectory)
		case "old root":
			host.ReplaceData(backup)
		case "absent disks":
			e.mountVolume(host, diskDirectory, vfs.NewMem(), diskDirectory)
		case "only disks":
			e.mountEmptyVolume(host, dataDirectory)
			e.mountVolume(host, diskDirectory, own, diskDirectory)
		default:
			e.mountVolume(host, diskDirectory, otherBackup, diskDirectory)
		}
		time.Sleep(outage)
		if !e.startUnlessRefused(host) || getsOwnBack && host.GetID() == ownID {
			time.Sleep(runTime)
			host.ReplaceData(own)
			host.Start()
		}
	})
}
