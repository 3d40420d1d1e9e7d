package bucket

import (
	"context"
	"time"
)

type dateKey struct{}

// WithDates returns a context in which each Get that finds its object calls hear with the store's time, if the reply has one.
// The call comes from the goroutine of the Get.
func WithDates(ctx context.Context, hear func(time.Time)) context.Context {
	return context.WithValue(ctx, dateKey{}, hear)
}

// TellDate is for a Bucket, to pass the time of a reply to whoever has called WithDates.
func TellDate(ctx context.Context, date time.Time) {
	if hear, ok := ctx.Value(dateKey{}).(func(time.Time)); ok {
		hear(date)
	}
}
