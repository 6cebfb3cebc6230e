# ffmpeg's defaults refused valid sources

**Found by** an independent, model-run test of assumptions about ffmpeg.

**Symptom.** ffmpeg 9 refused self-signed certificates and HLS with subtitles, and the error showed only its generic last lines. ffmpeg 5.1 refused HLS segments without an extension, and a percent-encoded SRT passphrase.

**Cause.** The script left these to defaults that differ between releases.

**Fix.** It states them, and passes SRT's text parameters decoded. The allowlists of protocols and formats still apply to every segment. ffmpeg 9 passes no TLS option to HLS segments, so those need a valid certificate there.

**Cost.** With ffmpeg 5.1, an SRT passphrase with a literal `%` and two hexadecimal digits must now be written with `%25`.

**Tests.** `HttpSourceTest` and `FfmpegCommandTest`. With `NEW_FFMPEG`, the former also runs that release.
