package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/testutil/require"
)

func TestEveryRangeOfADownloadInPartsIsExact(t *testing.T) {
	body, limits := download{parts: [][]byte{[]byte("abc"), nil, []byte("d"), []byte("efgh")}}, config.NewDefault().Limits
	whole := bytes.Join(body.parts, nil)
	for first := range whole {
		for last := first; last < len(whole); last++ {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, last))
			require.NoError(t, newExchange(writerWithoutDeadline{recorder}, request,
				&limits).runLibraryHandler(func(writer http.ResponseWriter, request *http.Request) {
				http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(body, 0, body.countBytes()))
			}))
			require.True(t, bytes.Equal(recorder.Body.Bytes(), whole[first:last+1]), "bytes %d to %d are %q", first, last, recorder.Body)
		}
	}
}

type writerWithoutDeadline struct{ http.ResponseWriter }

func (writerWithoutDeadline) SetWriteDeadline(time.Time) error { return nil }
