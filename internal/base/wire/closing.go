package wire

// Closing is closed once Close has been called. Close waits for every handler, so whatever keeps one beyond the end
// of its context must let go then.
func (s *Server) Closing() <-chan struct{} { return s.closed }
