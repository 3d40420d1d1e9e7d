package wire

const (
	// A payload of at least two arrivalPieces can be watched as it arrives, if its message has at most largestWatchedMessage.
	arrivalPiece          = 128 << 10
	largestWatchedMessage = 4 << 10
)

// Arrival is told of a payload while it is read, on the goroutine that reads it. Its methods must not block.
type Arrival interface {
	// Reached says that the first so many bytes are in place, and will not change.
	Reached(bytes int)
	// End comes last, also if the connection has failed.
	End()
}

// WatchArrivals shows watch each large request of the method before its payload has been read into the slice. It may
// return nil. The request has had no check but that of its role, so watch must only prepare for the handler. Call
// WatchArrivals after Handle, and before s serves.
func (m Method[Req, Resp]) WatchArrivals(s *Server, watch func(req *Req, payload []byte) Arrival) {
	(*s.services.Load())[m.ID].watch = func(message, payload []byte) Arrival {
		req := new(Req)
		if _, err := survey(message); err != nil {
			return nil
		}
		if _, err := asMessage(req).UnmarshalMsg(message); err != nil {
			return nil
		}
		return watch(req, payload)
	}
}

// readRequest is readBody, and tells the service's watcher how the payload arrives.
func (l *link) readRequest(h header, s *service) (body incoming, err error) {
	if s.watch == nil || h.payloadSize < 2*arrivalPiece || h.messageSize > largestWatchedMessage {
		return l.readBody(h, s.borrows)
	}
	if body.message, err = l.readMessage(h); err != nil {
		return body, err
	}
	body.payload = make([]byte, h.payloadSize)
	arrival := s.watch(body.message.bytes, body.payload)
	if arrival == nil {
		return body, l.read(body.payload)
	}
	defer arrival.End()
	for at := 0; at < len(body.payload); at += arrivalPiece {
		end := min(at+arrivalPiece, len(body.payload))
		if err := l.read(body.payload[at:end]); err != nil {
			return body, err
		}
		arrival.Reached(end)
	}
	return body, nil
}
