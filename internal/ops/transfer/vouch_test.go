package transfer_test

import "testing"

func TestAnImportDoesNotVouchForAWriteThatFollowsItsComparison(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > texture; touch -d @1000 texture")
		s.in(plain)
		afterTouch := "mend texture"
		if s.lacksADisk() { // There an import vouches for no file, so it leaves the copy the time of the write.
			afterTouch = "copy texture"
		}
		for _, c := range []struct{ change, want string }{{"touch -d @1000 texture", afterTouch}, {"chmod 600 texture", "mend texture"}} {
			s.sh(c.change)
			meddled := s
			meddled.quirks.BeforeClose = func() { s.must(s.worker.WriteFile("show/texture", []byte("two\n"), 0)) }
			meddled.in(plain)
			s.wantChanges(s.in(plain), c.want)
		}
	})
}

func TestAnExportDoesNotVouchForAWriteThatFollowsItsComparison(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > texture; touch -d @1000 texture")
		s.in(plain)
		s.out(plain)
		s.must(s.worker.Chmod("show/texture", 0o600))
		meddled := s
		meddled.quirks.BeforeClose = func() { s.sh("echo two > ../out/texture") }
		meddled.out(plain)
		s.wantChanges(s.out(plain), "copy texture")
	})
}
