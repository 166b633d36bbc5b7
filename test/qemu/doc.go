// Package qemu tests the qemu driver with real Linux guests, and compares evac with plain QEMU.
// The tests need the build tag cluster and root. They install QEMU and build the guest themselves.
package qemu
