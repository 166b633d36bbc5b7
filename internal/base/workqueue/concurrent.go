package workqueue

import (
	"errors"
	"sync"
)

// RunForEach calls function for all items concurrently, and joins the errors in the order of items.
func RunForEach[Item any](items []Item, function func(Item) error) error {
	errs := make([]error, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { errs[index] = function(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}
