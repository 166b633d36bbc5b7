package arena

// List is a doubly linked FIFO of non-zero indexes into a Links table.
type List struct {
	Head, tail uint32
	Length     uint32
}

// Link holds the neighbors of one list element.
type Link struct{ previous, next uint32 }

// Links is a table of list nodes. An index is in at most one List of a table.
type Links []Link

// PushBack appends index, which must not be in a list.
func (links Links) PushBack(list *List, index uint32) {
	links[index] = Link{previous: list.tail}
	if list.tail == 0 {
		list.Head = index
	} else {
		links[list.tail].next = index
	}
	list.tail = index
	list.Length++
}

// Remove unlinks index, which must be in list.
func (links Links) Remove(list *List, index uint32) {
	link := links[index]
	if link.previous == 0 {
		list.Head = link.next
	} else {
		links[link.previous].next = link.next
	}
	if link.next == 0 {
		list.tail = link.previous
	} else {
		links[link.next].previous = link.previous
	}
	list.Length--
}

// GetNext returns the successor of index in its list, or 0.
func (links Links) GetNext(index uint32) uint32 { return links[index].next }
