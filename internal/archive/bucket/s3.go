package bucket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3Attempts is low because every caller retries, and should be able to say meanwhile what is wrong.
const s3Attempts = 4

// s3 is a bucket in an object store.
type s3 struct {
	client       minio.Core
	name, prefix string
	timeout      time.Duration
}

func openS3(u *url.URL, timeout time.Duration) (Bucket, error) {
	query := u.Query()
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, badURL().WithDetail("Its endpoint must start with http:// or https://.")
	}
	for key := range query {
		if key != "endpoint" && key != "region" {
			return nil, badURL().WithDetail("It has the unknown parameter %q.", key)
		}
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !query.Has("endpoint") { // only Amazon's own store knows the role of one of its machines
		providers = append(providers, &credentials.IAM{})
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: completeOnce{transport},
		Secure:    endpoint.Scheme == "https", Region: query.Get("region"), Creds: credentials.NewChainCredentials(providers), MaxRetries: s3Attempts,
	})
	if err != nil {
		return nil, badURL().WithDetail("%v", err)
	}
	return s3{minio.Core{Client: client}, u.Host, strings.Trim(u.Path, "/"), timeout}, nil
}

// completeOnce keeps a large object from replacing another. One of over 16 MiB is sent in parts, and S3 looks at the
// condition only in the request that joins them, from which the library leaves it out. The header need not be signed.
type completeOnce struct{ http.RoundTripper }

func (c completeOnce) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
		request = request.Clone(request.Context())
		request.Header.Set("If-None-Match", "*")
	}
	return c.RoundTripper.RoundTrip(request)
}

func (s s3) Put(ctx context.Context, key string, content io.Reader, size int64) error {
	dog := watch(ctx, s.timeout)
	defer dog.stop()
	// The objects carry their own checksums, so signing the payload would hash it twice.
	options := minio.PutObjectOptions{DisableContentSha256: true, SendContentMd5: true, Progress: dog}
	options.SetMatchETagExcept("*")
	if size == UnknownSize {
		options.PartSize = streamedPartBytes
	}
	if _, isAtHand := content.(io.ReaderAt); !isAtHand {
		content = arriving{content, dog}
	}
	_, err := s.client.Client.PutObject(dog.ctx, s.name, path.Join(s.prefix, key), content, size, options)
	if err != nil && minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return dog.explain(markDenied(err))
}

// streamedPartBytes is what an object of unknown size takes in memory. S3 allows 10,000 parts.
const streamedPartBytes = 32 << 20

// arriving is content that is still being made. The library gathers a whole part before it sends any, which may take longer than a store
// is allowed to stall.
type arriving struct {
	io.Reader
	dog *watchdog
}

func (a arriving) Read(p []byte) (int, error) {
	defer a.dog.progress()
	return a.Reader.Read(p)
}

// markDenied lets callers recognise a refusal as they do a folder's.
func markDenied(err error) error {
	if err != nil && minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return err
}

func (s s3) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return s.get(ctx, key, minio.GetObjectOptions{})
}

func (s s3) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	return s.get(ctx, key, options)
}

func (s s3) get(ctx context.Context, key string, options minio.GetObjectOptions) (io.ReadCloser, error) {
	dog := watch(ctx, s.timeout)
	content, _, _, err := s.client.GetObject(dog.ctx, s.name, path.Join(s.prefix, key), options)
	if err != nil && minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	} else if err != nil && minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		content, err = http.NoBody, nil
	}
	return dog.object(content, markDenied(err))
}

func (s s3) List(ctx context.Context, dir string) ([]Entry, error) {
	return s.ListBetween(ctx, dir, "", "")
}

func (s s3) ListBetween(ctx context.Context, dir, after, before string) ([]Entry, error) {
	dog := watch(ctx, s.timeout)
	defer dog.stop()
	var entries []Entry
	prefix := path.Join(s.prefix, dir) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix}
	if after != "" {
		options.StartAfter = prefix + after
	}
	// With versioning, a listing steps over a marker for each object that was ever deleted, and gives page after page with nothing on it.
	paging := httptrace.WithClientTrace(dog.ctx, &httptrace.ClientTrace{GotFirstResponseByte: dog.progress})
	for object := range s.client.ListObjectsIter(paging, s.name, options) {
		if object.Err != nil {
			return nil, dog.explain(markDenied(object.Err))
		}
		dog.progress()
		name, isFolder := strings.CutSuffix(strings.TrimPrefix(object.Key, prefix), "/")
		if beyond := before != "" && name >= before; beyond && !isFolder {
			break
		} else if !beyond && name > after {
			entries = append(entries, Entry{name, object.Size})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, context.Cause(dog.ctx) // a listing that is cancelled just ends
}

func (s s3) Delete(ctx context.Context, key string) error {
	dog := watch(ctx, s.timeout)
	defer dog.stop()
	return dog.explain(markDenied(s.client.RemoveObject(dog.ctx, s.name, path.Join(s.prefix, key), minio.RemoveObjectOptions{})))
}
