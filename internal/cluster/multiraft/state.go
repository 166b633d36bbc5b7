package multiraft

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/google/btree"

	"evac/internal/format/version"
)

// Machine is the deterministic state machine of one kind of group. It must be safe for concurrent
// use, and Apply must not block.
type Machine interface {
	// Apply executes a committed command. Its writes are discarded if it returns an error. The
	// proposer receives both the result and the error, unless that is a wire.ErrUnknownFormat, which
	// halts the replica.
	Apply(state *State, command []byte) ([]byte, error)
	// GetRequiredVersion returns the lowest cluster version at which command may be proposed.
	GetRequiredVersion(command []byte) (version.Number, error)
	// Query reads state, which is read-only.
	Query(state *State, query []byte) ([]byte, error)
}

type item struct {
	_     struct{} `cbor:",toarray"`
	Key   string
	Value []byte
}

// itemTree is copy-on-write: a tree is never modified after a replica has adopted it.
type itemTree = btree.BTreeG[item]

func newItemTree(items []item) *itemTree {
	const degree = 16
	tree := btree.NewWithFreeListG(degree, func(a, b item) bool { return a.Key < b.Key }, btree.NewFreeListG[item](0))
	for _, element := range items {
		tree.ReplaceOrInsert(element)
	}
	return tree
}

func listItems(tree *itemTree) []item {
	items := make([]item, 0, tree.Len())
	tree.Ascend(func(element item) bool {
		items = append(items, element)
		return true
	})
	return items
}

func convertToItems(values map[string][]byte) []item {
	items := make([]item, 0, len(values))
	for key, value := range values {
		items = append(items, item{Key: key, Value: append([]byte{}, value...)})
	}
	return items
}

// State is the ordered key-value state of a group. Callers must not modify the returned values.
// It is writable only inside Machine.Apply.
type State struct {
	tree        *itemTree
	generation  Generation
	writable    bool
	writtenKeys []string
}

// NewState returns a writable State that belongs to no group, for testing a Machine.
func NewState(values map[string][]byte) *State {
	return &State{tree: newItemTree(convertToItems(values)), writable: true}
}

// GetGeneration returns the generation of the group.
func (s *State) GetGeneration() Generation { return s.generation }

// Fork returns a writable copy of s in another generation, for testing a Machine.
func (s *State) Fork(generation Generation) *State {
	return &State{tree: s.tree.Clone(), generation: generation, writable: true}
}

// Get returns the value of key, or nil if key is absent.
func (s *State) Get(key string) []byte {
	element, _ := s.tree.Get(item{Key: key})
	return element.Value
}

// Put stores a copy of value.
func (s *State) Put(key string, value []byte) {
	s.recordWrite(key)
	s.tree.ReplaceOrInsert(item{Key: key, Value: append([]byte{}, value...)})
}

// Delete removes key if it is present.
func (s *State) Delete(key string) {
	s.recordWrite(key)
	s.tree.Delete(item{Key: key})
}

// Scan calls visit for each key with the prefix, in key order, until visit returns false. Writes
// by visit do not affect the scan.
func (s *State) Scan(prefix string, visit func(key string, value []byte) bool) {
	tree := s.tree
	if s.writable {
		tree = tree.Clone()
	}
	tree.AscendGreaterOrEqual(item{Key: prefix}, func(element item) bool {
		return strings.HasPrefix(element.Key, prefix) && visit(element.Key, element.Value)
	})
}

func (s *State) recordWrite(key string) {
	if !s.writable {
		panic(fmt.Sprintf("write to key %q of a read-only state", key))
	}
	s.writtenKeys = append(s.writtenKeys, key)
}

// callMachine converts a panic into an error, because a command that panics would otherwise stop
// every member of the group on every restart.
func callMachine(method func(*State, []byte) ([]byte, error), state *State, input []byte) (result []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			result, err = nil, fmt.Errorf("state machine panicked: %v", cause)
		}
	}()
	return method(state, bytes.Clone(input))
}
