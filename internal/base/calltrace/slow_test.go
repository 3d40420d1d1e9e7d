package calltrace

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStagesAddUpAndTheLongestRequestNamesTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trace Trace
		ctx, cancel := context.WithCancel(trace.Begin(t.Context()))
		defer cancel()
		for number, millis := range []int{10, 70, 20} {
			time.Sleep(time.Duration(millis) * time.Millisecond)
			From(ctx).MarkReply(Request{Number: uint64(number)})
			time.Sleep(time.Millisecond)
			From(ctx).Mark(Owner)
		}
		if _, slow := trace.End(time.Second); slow {
			t.Error("it is slow before its limit")
		}
		call, slow := trace.End(ForClient)
		if !slow || call.Took != 103*time.Millisecond || call.Spent[Reply] != 100*time.Millisecond || call.Spent[Owner] != 3*time.Millisecond || call.Request.Number != 1 {
			t.Errorf("got %+v", call)
		}
		trace.Excuse()
		if _, slow := trace.End(0); slow {
			t.Error("it is slow although excused")
		}
	})
}

func TestALogKeepsTheSlowestOfEachPeriodForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log Log
		for i := range 1000 {
			log.Add(Call{Took: time.Duration(i * 7 % 1000)})
		}
		time.Sleep(period)
		log.Add(Call{Took: 1})
		log.Add(Call{Request: Request{Addr: strings.Repeat("x", longestAddr+1)}})
		log.Add(Call{Spent: make([]time.Duration, stages+1)})
		calls := log.Within(KeptFor)
		if len(calls) != perPeriod+1 || calls[0].Took != 1000-perPeriod || calls[0].Age != period || len(log.Within(time.Second)) != 1 {
			t.Errorf("got %+v", calls)
		}
		for range 100 {
			time.Sleep(period)
			log.Add(Call{Took: 2})
		}
		if kept := len(log.periods); kept > int(KeptFor/period)+1 || len(log.Take()) != perPeriod || len(log.Take()) != 0 {
			t.Errorf("%d periods were kept, or Take gave the wrong number", kept)
		}
	})
}
