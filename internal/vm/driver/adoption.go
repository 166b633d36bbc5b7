package driver

import (
	"fmt"
	"os"
	"syscall"
)

// Adoptable is implemented by an Instance whose guest can outlive the calling process. The guest is killed when no
// process has the files of GetHandle open. Until its adoption it can neither send packets nor access its disk.
type Adoptable interface {
	// GetHandle returns what Adopter.AdoptInstance needs. The instance owns the files.
	GetHandle() (state []byte, files map[string]syscall.Conn)
}

// Adopter is implemented by a Driver whose instances are Adoptable.
type Adopter interface {
	// AdoptInstance returns an instance for a guest that another process started with config, and takes the files
	// that it needs. It does not wait for the guest, which may have ended.
	//
	// The instance stays disconnected until Boot or, for a migration target, Resume without a device state. That call
	// makes the guest run, whether it has not started, runs or is paused, and issue its incomplete disk requests
	// again. It does not wait for the guest. A target must have completed Load.
	AdoptInstance(config Config, state []byte, files Files) (Instance, error)
}

// Files are open files by name.
type Files map[string]*os.File

// RequireFiles returns an error unless each of names is present.
func (f Files) RequireFiles(names ...string) error {
	for _, name := range names {
		if f[name] == nil {
			return fmt.Errorf("the guest's handle lacks the file %q", name)
		}
	}
	return nil
}

// TakeFile passes the ownership of a file to the caller.
func (f Files) TakeFile(name string) *os.File {
	defer delete(f, name)
	return f[name]
}

// Close closes the files that have not been taken.
func (f Files) Close() {
	for name := range f {
		_ = f.TakeFile(name).Close()
	}
}
