package service

import (
	"strconv"

	"evac/internal/vm/guest/resp"
)

// maximumWorkloadValueBytes keeps error replies within replyOverheadBytes.
const maximumWorkloadValueBytes = 64

func (s *Service) executeSequence(r *request) []byte {
	text := append(strconv.AppendUint(s.text, r.session.sequenceCount+1, 10), ' ')
	text = append(appendHexadecimal(text, s.state.bootID), ' ')
	text = append(strconv.AppendUint(text, s.config.Epoch, 10), ' ')
	reply := s.createBulkReply(r, append(text, r.arguments[1]...))
	if reply != nil {
		r.session.sequenceCount++
	}
	return reply
}

func (s *Service) executeInfo(r *request) []byte {
	status := s.workload.GetStatus(s.now)
	var filled uint64
	if status.IsFilled {
		filled = 1
	}
	text := append(append(s.text, "name:"...), s.config.Name...)
	text = appendHexadecimal(append(text, "\r\nboot_id:"...), s.state.bootID)
	text = append(append(text, "\r\nhost:"...), s.config.HostName...)
	for _, field := range [...]struct {
		name  string
		value uint64
	}{
		{"epoch", s.config.Epoch},
		{"filled", filled},
		{"nonzero_bytes", status.NonZeroBytes + uint64(s.stack.GetTouchedBytes()+s.store.pool.GetTouchedBytes())},
		{"page_writes", status.PageWrites},
		{"page_writes_requested", status.PageWritesRequested},
		{"connections", uint64(s.stack.GetOpenCount())},
	} {
		text = append(append(append(text, "\r\n"...), field.name...), ':')
		text = strconv.AppendUint(text, field.value, 10)
	}
	return s.createBulkReply(r, append(text, "\r\n"...))
}

func (s *Service) executeVerify(r *request) []byte {
	if !r.session.isCompleted {
		r.session.wait, r.session.verificationPass = waitVerification, s.workload.RequestVerification()
		s.links.PushBack(&s.state.verificationWaiters, r.id)
		return nil
	}
	if pageNumber, description := s.workload.GetFailure(); description != "" {
		return resp.AppendError(s.reply, "ERR page ", viewAsString(strconv.AppendUint(s.text, pageNumber, 10)), " ", description)
	}
	return resp.AppendStatus(s.reply, "OK")
}

// executeWorkload applies all pairs or none.
func (s *Service) executeWorkload(pairs [][]byte) []byte {
	load := s.workload.GetLoad()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if len(pairs[1]) > maximumWorkloadValueBytes {
			return resp.AppendError(s.reply, "ERR option value is longer than 64 bytes")
		}
		if err := load.SetOption(viewAsString(pairs[0]), viewAsString(pairs[1])); err != nil {
			return resp.AppendError(s.reply, "ERR ", sanitizeMessage(s.text, err.Error()))
		}
	}
	s.workload.SetLoad(load, s.now)
	return resp.AppendStatus(s.reply, "OK")
}

// sanitizeMessage returns a prefix of message that fits one error reply.
func sanitizeMessage(buffer []byte, message string) string {
	for _, character := range []byte(message[:min(len(message), replyOverheadBytes/2)]) {
		buffer = append(buffer, max(character, ' '))
	}
	return viewAsString(buffer)
}
