package linksched

// SumSentBytes counts the traffic of lowestClass and of the classes that outrank it.
func (s *Scheduler) SumSentBytes(lowestClass Class) (byteCount int64) {
	for class := ClassControl; class <= lowestClass; class++ {
		byteCount += s.GetSentBytes(class)
	}
	return byteCount
}
