// Package disklog is a model of the replication protocol of internal/disk/diskprotocol, with an explicit-state checker
// and random walks. Change it before any rule of that protocol changes.
//
//	go test -tags cluster ./test/models/disklog
//	go test -tags cluster ./test/models/disklog -long -timeout 30m
//
// The first command searches small bounds, and checks that each mutation, the removal of one rule, gives a counterexample,
// which -v prints. The second searches large bounds, and needs 3 GB.
//
// Any message can be delayed, repeated or lost, and a replaced writer keeps running. Raft is an atomic register. Blocks are
// independent, so one is observed. A pause, a partition and a crashed writer are actions that are not taken.
//
// Not modelled: timeouts and liveness, lost objects of a checkpoint, corrupt blocks, unreadable entries, the limit on holes, torn local
// writes, the delay between a replica's removal and the deletion of its files, conversion and forced recovery.
package disklog
