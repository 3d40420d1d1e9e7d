package s3bucket

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/shoal-fs/shoal/internal/base/bucket"
)

// keyService issues keys that last ten minutes, unless fault fails the request with that number.
func keyService(fault func(ctx context.Context, request int32) error) *keyCache {
	var requests atomic.Int32
	return &keyCache{find: func(ctx context.Context) (aws.Credentials, error) {
		request := requests.Add(1)
		if err := fault(ctx, request); err != nil {
			return aws.Credentials{}, err
		}
		return aws.Credentials{AccessKeyID: fmt.Sprint(request), SecretAccessKey: "s", CanExpire: true, Expires: time.Now().Add(10 * time.Minute)}, nil
	}}
}

func TestALostRequestForKeysIsRepeatedBeforeTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := keyService(func(ctx context.Context, request int32) error {
			if request == 2 {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		var waited time.Duration
		for end := time.Now().Add(15 * time.Minute); time.Now().Before(end); time.Sleep(time.Second) {
			began := time.Now()
			if got, err := keys.Retrieve(t.Context()); err != nil || got.Expired() {
				t.Fatalf("%v before the end the keys are %+v (%v)", time.Until(end), got, err)
			}
			waited += time.Since(began)
		}
		if waited > renewPatience {
			t.Errorf("requests waited for %v", waited)
		}
	})
}

func TestKeysStayInUseUntilTheyEndOrOthersAreFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		errDown := errors.New("the key service is down")
		keys := keyService(func(context.Context, int32) error {
			if down.Load() {
				return errDown
			}
			return nil
		})
		first, err := keys.Retrieve(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		down.Store(true)
		keys.noteFailure(bucket.ErrDenied) // a policy may deny one object, and let the keys do all else
		for ; !first.Expired(); time.Sleep(time.Second) {
			if got, err := keys.Retrieve(t.Context()); got != first {
				t.Fatalf("%v before their end the keys are dropped: %v", time.Until(first.Expires), err)
			}
		}
		if _, err := keys.Retrieve(t.Context()); !errors.Is(err, errDown) {
			t.Errorf("after their end the failure is %v", err)
		}
		down.Store(false)
		time.Sleep(renewPatience)
		if got, err := keys.Retrieve(t.Context()); err != nil || got.Expired() {
			t.Errorf("once the service is back the keys are %+v (%v)", got, err)
		}
	})
}
