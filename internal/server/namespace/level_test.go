package namespace

import (
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/level"
)

func TestAShardGoesByTheLevelInItsLog(t *testing.T) {
	var summary Summary
	// write returns the format of the record that an owner makes which has heard of a level.
	write := func(heardOf level.Level) uint8 {
		txn := Begin(View{}, summary, 1, 1, time.Time{})
		txn.Raise(heardOf)
		txn.Restate()
		var r record
		if _, err := r.UnmarshalMsg(txn.Header()); err != nil {
			t.Fatal(err)
		}
		if _, err := summary.UnmarshalMsg(r.Writes[0].Value); err != nil {
			t.Fatal(err)
		}
		if txn.Level().Number() != r.Format {
			t.Errorf("a record of format %d was built at level %v", r.Format, txn.Level())
		}
		return r.Format
	}
	if format := write(0); format != 3 || summary.Level != 0 {
		t.Errorf("before the upgrade a record has format %d, and leaves the summary %+v", format, summary)
	}
	idle := Begin(View{}, summary, 1, 1, time.Time{})
	if idle.Raise(level.Current); idle.Header() != nil {
		t.Error("a request that changes nothing has made a record")
	}
	if format := write(level.Current); format != uint8(level.Current) {
		t.Errorf("after the upgrade a record has format %d", format)
	}
	if format := write(0); format != uint8(level.Current) {
		t.Errorf("a later owner that has not heard of the upgrade writes format %d", format)
	}
}
