package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
)

const (
	segmentBytes       = 64 << 10
	storedSegmentBytes = segmentBytes + 34
)

var (
	urgent     = objectstore.FixedPriority(linksched.ClassUrgentRepair)
	background = objectstore.FixedPriority(linksched.ClassRepair)
)

func generateData(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func putObject(t *testing.T, store *objectstore.Store, name string, data []byte) {
	t.Helper()
	if err := store.Put(t.Context(), name, data, urgent); err != nil {
		t.Fatal(err)
	}
}

func TestEveryRangeReturnsWhatWasPut(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		store := objectstoretest.NewBucket().OpenStore(nil)
		data := generateData(max(rapid.IntRange(0, 3).Draw(r, "segments")*segmentBytes+rapid.IntRange(-100, 100).Draw(r, "excess"), 0))
		putObject(t, store, "a", data)
		whole, err := store.Get(t.Context(), "a", urgent)
		sizeBytes, sizeErr := store.GetSize(t.Context(), "a")
		if err != nil || sizeErr != nil || !bytes.Equal(whole, data) || sizeBytes != int64(len(data)) {
			r.Fatalf("read %d bytes and size %d, expected %d: %v, %v", len(whole), sizeBytes, len(data), err, sizeErr)
		}
		if len(data) > 0 {
			offset := rapid.IntRange(0, len(data)-1).Draw(r, "offset")
			length := rapid.IntRange(1, len(data)-offset).Draw(r, "length")
			if part, err := store.GetRange(t.Context(), "a", int64(offset), int64(length), urgent); err != nil || !bytes.Equal(part, data[offset:][:length]) {
				r.Fatalf("the range differs: %v", err)
			}
		}
	})
}

func TestAlteredObjectsAreRejected(t *testing.T) {
	for name, alter := range map[string]func(stored, earlierPut, otherName []byte) []byte{
		"flipped bit":         func(s, _, _ []byte) []byte { s[len(s)/2] ^= 1; return s },
		"dropped segment":     func(s, _, _ []byte) []byte { return s[:2*storedSegmentBytes] },
		"partial segment":     func(s, _, _ []byte) []byte { return s[:2*storedSegmentBytes+5] },
		"forged end":          func(s, _, _ []byte) []byte { s[storedSegmentBytes+1] = 1; return s[:2*storedSegmentBytes] },
		"empty":               func(s, _, _ []byte) []byte { return s[:0] },
		"reordered segments":  func(s, _, _ []byte) []byte { copy(s, s[storedSegmentBytes:][:storedSegmentBytes]); return s },
		"mixed puts":          func(s, earlier, _ []byte) []byte { copy(s, earlier[:storedSegmentBytes]); return s },
		"another name's data": func(_, _, other []byte) []byte { return other },
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket, data := objectstoretest.NewBucket(), generateData(3*segmentBytes)
			store := bucket.OpenStore(nil)
			putAndCopy := func(name string) (stored []byte) {
				putObject(t, store, name, data)
				bucket.EditObject(objectstoretest.Key.GetDirectory()+name, func(s []byte) []byte { stored = s; return s })
				if bytes.Contains(stored, data[:16]) {
					t.Fatal("the bucket holds plaintext")
				}
				return stored
			}
			earlier, other := putAndCopy("a"), putAndCopy("b")
			putAndCopy("a")
			bucket.EditObject(objectstoretest.Key.GetDirectory()+"a", func(s []byte) []byte { return alter(s, earlier, other) })
			_, err := store.Get(t.Context(), "a", urgent)
			_, rangeErr := store.GetRange(t.Context(), "a", 0, int64(len(data)), urgent)
			if !errors.Is(err, objectstore.ErrDamaged) || !errors.Is(rangeErr, objectstore.ErrDamaged) {
				t.Errorf("%s: errors are %v and %v, expected ErrDamaged", name, err, rangeErr)
			}
		})
	}
}

func TestFaultsHaveTheirErrorClass(t *testing.T) {
	for faults, expected := range map[objectstoretest.Faults]error{
		{IsDown: true}: objectstore.ErrUnavailable, {Latency: time.Hour}: objectstore.ErrUnavailable, {ThrottleFraction: 1}: objectstore.ErrThrottled,
		{MissingFraction: 1}: objectstore.ErrNotFound, {DamageFraction: 1}: objectstore.ErrDamaged, {Latency: 5 * time.Second}: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := objectstoretest.NewBucket()
			store, start := bucket.OpenStore(nil), time.Now()
			putObject(t, store, "a", generateData(100))
			bucket.SetFaults(faults)
			if _, err := store.Get(t.Context(), "a", background); !errors.Is(err, expected) || time.Since(start) > time.Minute {
				t.Errorf("%+v: error after %v is %v, expected %v", faults, time.Since(start), err, expected)
			}
		})
	}
}

func TestThrottlingDelaysOnlyBackgroundRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := objectstoretest.NewBucket()
		store := bucket.OpenStore(nil)
		bucket.SetFaults(objectstoretest.Faults{ThrottleFraction: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ctx.Err() == nil {
			_ = store.Put(ctx, "a", nil, background)
		}
		if statistics := store.GetStatistics(); statistics.ThrottledCount > 25 || statistics.FailingSince.IsZero() {
			t.Errorf("statistics after one minute are %+v, expected a failure and at most 25 requests", statistics)
		}
		bucket.SetFaults(objectstoretest.Faults{})
		start := time.Now()
		if putObject(t, store, "a", nil); time.Since(start) > 0 || !store.GetStatistics().FailingSince.IsZero() {
			t.Errorf("the urgent put took %v, or did not end the failure", time.Since(start))
		}
	})
}

func TestTransfersFollowTheLinkAndTheFetchRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, bucket := linksched.New(1<<20), objectstoretest.NewBucket()
		defer scheduler.Close()
		store := objectstore.New(scheduler, func() (objectstore.Connection, error) {
			return objectstore.Connection{Bucket: bucket, BackgroundFetchRate: 1 << 18}, nil
		})
		for index, step := range []struct {
			priority         objectstore.Priority
			minimum, maximum time.Duration
		}{{nil, 20 * time.Second, 25 * time.Second}, {urgent, 20 * time.Second, 25 * time.Second}, {background, 75 * time.Second, 85 * time.Second}} {
			start := time.Now()
			if step.priority == nil {
				putObject(t, store, "a", generateData(20<<20))
			} else if _, err := store.Get(t.Context(), "a", step.priority); err != nil {
				t.Fatal(err)
			}
			if elapsed := time.Since(start); elapsed < step.minimum || elapsed > step.maximum {
				t.Errorf("transfer %d took %v, expected %v to %v", index, elapsed, step.minimum, step.maximum)
			}
		}
	})
}

func TestRunningDownloadFollowsARaisedFetchRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, bucket, raiseTime := linksched.New(1<<30), objectstoretest.NewBucket(), time.Now().Add(time.Minute)
		defer scheduler.Close()
		store := objectstore.New(scheduler, func() (objectstore.Connection, error) {
			if time.Now().Before(raiseTime) {
				return objectstore.Connection{Bucket: bucket, BackgroundFetchRate: 100}, nil
			}
			return objectstore.Connection{Bucket: bucket, BackgroundFetchRate: 1 << 30}, nil
		})
		putObject(t, store, "a", generateData(4<<20))
		if _, err := store.Get(t.Context(), "a", background); err != nil || time.Since(raiseTime) < 0 || time.Since(raiseTime) > 3*time.Second {
			t.Errorf("the download returned %v at %v after the raise, expected success within 3s", err, time.Since(raiseTime))
		}
	})
}

func TestListReturnsAllPagesOfItsKey(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	store := bucket.OpenStore(nil)
	var expected, names []string
	for index := range 120 {
		expected = append(expected, fmt.Sprintf("a/%03d", index))
		putObject(t, store, expected[index], nil)
	}
	putObject(t, store, "b", nil)
	putObject(t, objectstore.NewFixed(linksched.New(0), bucket, objectstore.GenerateKey()), "a/other", nil)
	objects, err := store.List(t.Context(), "a/")
	for _, object := range objects {
		names = append(names, object.Name)
	}
	if err != nil || !slices.Equal(names, expected) {
		t.Errorf("listed %v: %v", names, err)
	}
}

func TestParseURL(t *testing.T) {
	for text, expected := range map[string]objectstore.Location{
		"s3://disks/a/b/?region=eu-west-1": {Endpoint: "s3.eu-west-1.amazonaws.com", UsesTLS: true, Region: "eu-west-1", Bucket: "disks", Prefix: "a/b/"},
		" HTTP://127.0.0.1:9000/disks\r\n": {Endpoint: "127.0.0.1:9000", Region: "us-east-1", Bucket: "disks"},
		"s3://disks":                       {}, "disks": {}, "https://host": {}, "https://user:secret@host/disks": {}, "https://host/disks/../a": {},
		"https://host/disks?regoin=a": {}, "s3://disks?region=a/b": {}, "https://user:secret@host:x/disks": {},
	} {
		location, err := objectstore.ParseURL(text)
		if location != expected || (err == nil) != (expected.Bucket != "") || bytes.Contains(fmt.Append(nil, err), []byte("secret")) {
			t.Errorf("ParseURL(%q) = %+v, %v; expected %+v", text, location, err, expected)
		}
	}
}

func FuzzParsers(f *testing.F) {
	f.Add("s3://disks/a?region=b")
	f.Add("\ufeff" + objectstore.FormatKey(objectstoretest.Key) + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if location, err := objectstore.ParseURL(text); err == nil && (location.Bucket == "" || location.Endpoint == "") {
			t.Errorf("accepted %+v", location)
		}
		if key, err := objectstore.ParseKey(text); err == nil {
			if again, _ := objectstore.ParseKey(objectstore.FormatKey(key)); again != key {
				t.Error("the key changed")
			}
		}
	})
}

func TestUrgentReadOutlastsThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := objectstoretest.NewBucket()
		store := bucket.OpenStore(nil)
		putObject(t, store, "a", nil)
		bucket.SetFaults(objectstoretest.Faults{ThrottleFraction: 1})
		time.AfterFunc(8*time.Second, func() { bucket.SetFaults(objectstoretest.Faults{}) })
		if _, err := store.Get(t.Context(), "a", urgent); err != nil {
			t.Error(err)
		}
	})
}

func TestSmallDownloadsDoNotStarveALargeOneUnderTheFetchRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fetchRate, objectBytes = 2000, 5 << 18
		scheduler, bucket, priority := linksched.New(1<<30), objectstoretest.NewBucket(), background
		defer scheduler.Close()
		store := objectstore.New(scheduler, func() (objectstore.Connection, error) {
			return objectstore.Connection{Bucket: bucket, BackgroundFetchRate: fetchRate}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*objectBytes/fetchRate*time.Second)
		var smallDownloads sync.WaitGroup
		defer smallDownloads.Wait()
		defer cancel()
		if err := errors.Join(store.Put(ctx, "large", make([]byte, objectBytes), priority), store.Put(ctx, "small", make([]byte, fetchRate/2), priority)); err != nil {
			t.Fatal(err)
		}
		smallDownloads.Go(func() {
			for ctx.Err() == nil {
				_, _ = store.Get(ctx, "small", priority)
				time.Sleep(100 * time.Millisecond)
			}
		})
		if _, err := store.Get(ctx, "large", priority); err != nil {
			t.Errorf("the large download got less than half of the rate: %v", err)
		}
	})
}
