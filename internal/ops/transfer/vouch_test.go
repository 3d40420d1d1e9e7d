package transfer_test

import "testing"

func TestAnImportDoesNotVouchForAWriteThatFollowsItsComparison(t *testing.T) {
	withStudio(t, withACLs, func(s studio) {
		s.sh("echo one > texture; touch -d @1000 texture")
		s.in(plain)
		for _, change := range []string{"touch -d @1000 texture", "chmod 600 texture"} {
			s.sh(change)
			meddled := s
			meddled.quirks.BeforeClose = func() { s.must(s.worker.WriteFile("show/texture", []byte("two\n"), 0)) }
			meddled.in(plain)
			s.wantChanges(s.in(plain), "mend texture")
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
