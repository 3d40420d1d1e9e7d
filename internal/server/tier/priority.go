package tier

import "context"

// priority keeps the reads of three kinds of work apart, so that none queues behind another's.
type priority int

const (
	awaited priority = iota
	chore
	scanning
	priorities
)

type priorityKey struct{}

// WithBackgroundPriority returns a context for work that no client waits for. Its reads of the bucket keep out of clients' way.
func WithBackgroundPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, chore)
}

// AsScan returns a context for work that goes through any amount of metadata. Its reads keep out of the way of flushes too.
func AsScan(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, scanning)
}

func priorityOf(ctx context.Context) priority {
	p, _ := ctx.Value(priorityKey{}).(priority)
	return p
}
