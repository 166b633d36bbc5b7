package runtimetune

// grownStackBytes makes the runtime allocate a stack of 16 KiB.
const grownStackBytes = 10 << 10

// GrowStack enlarges the stack of a new goroutine in one step, while it has few frames to copy.
//
//go:noinline
func GrowStack() {
	var frame [grownStackBytes]byte
	retainFrame(&frame)
}

//go:noinline
func retainFrame(*[grownStackBytes]byte) {}
