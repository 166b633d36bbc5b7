package metrics

import "net/http"

// GetHandler lets tests send requests without a socket.
func (s *Server) GetHandler() http.Handler { return s.httpServer.Handler }
