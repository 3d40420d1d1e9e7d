package journal

import "github.com/shoal-fs/shoal/internal/base/wire"

// While payloads are on their way to a peer, a log that has only a little to send, and nothing among those, takes the
// express route: the connection of the heartbeats. Its records may then overtake other logs', but not its own. If a later
// one does come first, the replica finds a gap, and both are sent again.
const (
	mainRoute, expressRoute, routes = 0, 1, 2

	// The express route opens once the main one has expressFrom in flight, and carries expressBytes in a batch.
	expressFrom  = 128 << 10
	expressBytes = 32 << 10
	// expressSerial is the serial of every express batch. It is the lowest, so it frees no batch that waits for another.
	expressSerial = 1
)

// appendMethods has the same method for each route, on different connections.
var appendMethods = func() [routes]wire.Method[offerBatch, answerBatch] {
	express := appendMethod
	express.Lane = wire.Control
	return [...]wire.Method[offerBatch, answerBatch]{mainRoute: appendMethod, expressRoute: express}
}()

// route picks the way for what the follower has yet to send. The caller holds the log's mu.
func (f *follower) route() int {
	switch {
	case f.peer.local() || f.inFlight[mainRoute] > 0 || f.log.tail.bytesAfter(f.sent.Pos) > expressBytes:
		return mainRoute
	case f.inFlight[expressRoute] > 0 || f.peer.routes[mainRoute].bytesInFlight.Load() >= expressFrom:
		return expressRoute
	}
	return mainRoute
}
